\set id random(1000000000, 4000000000000000000)
\set buyer random_zipfian(1, 100000, 1.1)
\startpipeline
INSERT INTO orders VALUES (:id, 1, :buyer);
INSERT INTO lines VALUES (:id, 1, 11), (:id, 2, 22);
\endpipeline
