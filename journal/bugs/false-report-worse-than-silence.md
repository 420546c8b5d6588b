# A false report did more harm than silence

Status: current.

The independent, model-run exchange test found two cases.

With honest reports 2 to 4% apart, an outlier moved the median to one of them. No majority agreed with that, and the market stayed stale.
Rules version 4 keeps the old price valid if it is within 2% of the median and a majority agrees on the mean of any two reports. Two versions that changed
the price failed independent, model-run retests: that mean could lie outside the honest reports, and the median could be the false report, which then hid a gap. So such a
market still goes stale when it moves by over 2%, which `tests/process/test_exchange_limits.py` expects.
The validity is the latest of any
such agreement, so an old publish time cannot shorten it either.

That rule still failed in a market that did not move: the faulty oracle could first set the price to one honest report, and then make the other the median.
An old price between two agreeing reports now stays valid too. The cost is that, while the honest reports differ by over 2%, the market can stay active up to 4% from them instead of 2%.
`DisputeTest.NoFalseReportMakesAPriceBetweenTwoAgreeingReportsStale` fails without the rule.

No fix exists for the moving market, because three promises conflict. Let the honest reports stay 3% apart while they rise, and let the third be an outlier. The price may change only
to a median with which a majority agrees within 2%, and there is none, so it cannot change. Both honest reports then become far, and no majority answers them, so the market must pause.
Yet a faulty oracle may pause it for only 1% of the time. Of the three, the pause moves no money.

With one oracle silent, the median was the mean of two reports, so either could move the price by 2%. The price now moves only as far as
both say. Renewing the old price whenever it lies between them was rejected: a faulty oracle could then hold it 4% off for good. The mean is
still used once there is no valid price, because two honest oracles that differ by 3% would otherwise never start a market.

`DisputeTest.OutlierDoesNotEndTheAgreementOfTwoReportsThatAreOverTwoPercentApart` and
`PriceRulesTest.BareMajorityMovesThePriceOnlyAsFarAsBothReportsSay` fail under version 3. The pairs are examined only when the newest
reports do not all agree with the median.
