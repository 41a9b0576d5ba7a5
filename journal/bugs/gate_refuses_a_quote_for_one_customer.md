# Under overload the gate refuses a quote for one customer, which reads 23 terms in a millisecond

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** A program floods, and people are refused too. The program's quote for one customer is answered from a capture of 250,000 customers, and gets
53000 each time from one of 600,000. Quotes were booked at 300,000 to 1,500,000 customers, and not at 3,000,000.

**Cause.** `weigh` in dataflow/src/weight.rs counts only the listed keys' terms of a table with over 500,000 terms a node, and all terms of any other. Two
smaller tables pass that bound together, so the quote is a scan, and `gather_with` in cluster/src/gather/gatherer.rs books it. Nothing tells the gate that it is
a quote.

**Fix.** None yet.

**Test.** `bugs/long/refused/gate_refuses_a_quote_for_one_customer.py`, which is expected to fail.
