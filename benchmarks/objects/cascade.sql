\set id random(1, 1000000)
DELETE FROM orders WHERE id = :id;
