# A click on the trading page cancelled or closed another row

Status: current.

An independent, model-run test in Chromium found three ways: a double click on *Cancel* or *Close*, a press while a new row arrived, and a double click on *Withdraw*,
whose dialog closed over a row's button. Stop-losses were lost that way.

`updateNode` reused elements by index, so one button served whichever order was in its row at the release. Keys alone fix only the press: the second click of
a double click still meets the next row's own button, as does a click that was aimed just before the rows moved. So there are four rules:

- A row has a key, and its elements and focus stay with its order. A click uses the attributes of the press.
- After a click on a button, another within 500 ms and 10 px does nothing (`clicks.ts`). The event's click count does not suffice on a touch screen.
- Buttons are disabled for 500 ms after rows move (`row-layout.ts`). That alone would lock a busy account's table, so rows keep their positions for 1 s after a
  pointer event over them: removed ones are struck through, and new ones appended.
- A button is disabled until the table shows its request's effect. *Close* sends the side and size of its row, reduce-only, and no longer what a later query finds.

The first attempt kept one move time for the table. `page_disables_cancel_while_bot_quotes` showed that a bot's quotes then disabled every button on a touch screen, where no pointer event
precedes a tap. Each row now has its own time, and a touch holds the rows for 3 s, so a second tap reaches a row that was moving. `page_tap_cancels_the_next_order` then showed that a row in a position just vacated was enabled at once. It now counts from the time of that vacancy.

`test_trading_page_clicks.py` has each case. The cost is those delays.
