-- The stored payments and entries are the history and the acknowledged ones.
SELECT count(*) FROM payments HAVING count(*) <> :scale + (SELECT count(*) FROM entry WHERE is_committed);
SELECT count(*) FROM entries HAVING count(*) <> (SELECT sum(quantity) FROM payments);
SELECT serial, uuid, email, raffle_id, quantity, amount_pence FROM entry WHERE is_committed
EXCEPT ALL SELECT payment_id, provider_reference, email, raffle_id, quantity, amount_pence FROM payments JOIN supporters USING (supporter_id);
SELECT raffle_id, unnest(generate_series(last_number - quantity + 1, last_number)), serial FROM entry WHERE is_committed EXCEPT ALL FROM entries;
SELECT raffle_id, count(*), max(ticket_number) FROM entries GROUP BY 1 EXCEPT SELECT raffle_id, last_number, last_number FROM ticket_counters;
SELECT email, payment_count FROM supporters WHERE payment_count > 0 EXCEPT ALL SELECT email, count(*) FROM entry WHERE is_committed GROUP BY 1;

SELECT serial FROM entry WHERE is_committed <> (quantity <= 10);
SELECT serial FROM entry WHERE is_committed AND (raffle_id < 800 OR slug <> 'charity-' || raffle_id % 200
    OR amount_pence <> quantity * (SELECT min(unit_pence) FROM price_breaks WHERE min_quantity <= quantity));
SELECT serial FROM entry WHERE raffle_id < 1000 AND start_nanos > (SELECT min(end_nanos) FROM entry WHERE raffle_id >= 1000);

SELECT raffle_id, 5 FROM ticket_counters WHERE raffle_id BETWEEN 800 AND 999 AND last_number > 0
EXCEPT SELECT raffle_id, count(*) FROM drawn_numbers JOIN entries USING (raffle_id, ticket_number) GROUP BY 1;
WITH expected AS (
    SELECT d.raffle_id, prize_rank, e.ticket_number, supporter_id, CASE WHEN e.ticket_number = d.ticket_number THEN 100000 / prize_rank ELSE 500 END
    FROM drawn_numbers d JOIN entries e USING (raffle_id) JOIN payments USING (payment_id) WHERE abs(e.ticket_number - d.ticket_number) <= 5)
(FROM expected EXCEPT ALL FROM awards) UNION ALL (FROM awards EXCEPT ALL FROM expected);

SELECT provider_reference, email, first_number, last_number FROM receipt
EXCEPT SELECT provider_reference, email, min(ticket_number), max(ticket_number)
FROM payments JOIN supporters USING (supporter_id) JOIN entries USING (payment_id) GROUP BY 1, 2;

-- The count includes each entry that had ended before it began, and none that began after it ended.
SELECT p.serial FROM progress p LEFT JOIN entry e ON e.raffle_id = p.raffle_id AND e.is_committed
GROUP BY p.serial, sold_count, initial_number
HAVING sold_count NOT BETWEEN coalesce(max(e.last_number) FILTER (e.end_nanos < p.start_nanos), initial_number)
                          AND coalesce(max(e.last_number) FILTER (e.start_nanos < p.end_nanos), initial_number);
