# The order form sent another order than was meant

Status: current.

An independent, model-run test in Chromium got a stop-loss with the previous take-profit's limit, an immediate sale after a click on the book, and a stop for the
whole position after correcting a rejected one for 0.5. The confirmations omitted those terms. `1,000.5` got an error without the field or the comma.

A submission cleared only the size and the trigger price, whatever its outcome, and an empty size means the whole position. A book level always selected a limit order.

A submission now clears all single-use fields, including an entry's exits, and puts them back if it had no effect and the form is untouched. A level sets a trigger
order's trigger price. A stop-loss whose limit cannot fill at its trigger price is refused. The log names every term, and `Form.readDecimal` names the field.
`test_trading_page_forms.py` has each case. The cost: the form takes one order at a time.
