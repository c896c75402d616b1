UPDATE draw SET status = 'C' WHERE draw_no = 21;

UPDATE draw SET result = '4711' WHERE draw_no = 21;

UPDATE ticket SET prize_cents = won.prize_cents
FROM (SELECT w.ticket_no, sum(w.stake_cents * b.odds) AS prize_cents
      FROM draw d JOIN ticket t USING (draw_no) JOIN wager w USING (ticket_no) JOIN bet_type b USING (bet_code)
      WHERE d.draw_no = 21 AND substr(w.digits, b.first_digit, b.digit_count) = substr(d.result, b.first_digit, b.digit_count)
      GROUP BY w.ticket_no) won
WHERE ticket.ticket_no = won.ticket_no;

INSERT INTO agent_invoice
SELECT a.agent_no, t.draw_no, sum(t.price_cents), round(sum(t.price_cents) * a.commission_percent * 0.01)
FROM ticket t JOIN terminal USING (terminal_no) JOIN agent a USING (agent_no)
WHERE t.draw_no = 21 GROUP BY a.agent_no, a.commission_percent, t.draw_no;

UPDATE draw SET status = 'P' WHERE draw_no = 21;
