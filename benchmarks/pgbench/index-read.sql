\set id random(1, :row_count)
\set barcode :id * 2654435761 % 4294967311
SELECT ticket_id, numbers, stake_cents FROM bench_coded_tickets WHERE barcode = :barcode \gset
-- A wrong row ends the run with a division by zero.
\set check 1 / CASE WHEN :ticket_id = :id THEN 1 ELSE 0 END
