\set buyer random_zipfian(1, 100000, 1.1)
\startpipeline
INSERT INTO orders VALUES (DEFAULT, 1, :buyer);
INSERT INTO lines VALUES (lastval(), 1, 11), (lastval(), 2, 22);
\endpipeline
