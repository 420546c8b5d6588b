# A false report did more harm than silence

Status: current.

The independent, model-run exchange test found two cases.

With honest reports 2 to 4% apart, an outlier moved the median to one of them. No majority agreed with that, and the market stayed stale.
Rules version 4 accepts the median if a majority agrees on the mean of any two reports. A first version took that mean, and the independent, model-run
retest showed that it could lie outside the honest reports.
The validity is the latest of any
such agreement, so an old publish time cannot shorten it either.

With one oracle silent, the median was the mean of two reports, so either could move the price by 2%. The price now moves only as far as
both say. Renewing the old price whenever it lies between them was rejected: a faulty oracle could then hold it 4% off for good. The mean is
still used once there is no valid price, because two honest oracles that differ by 3% would otherwise never start a market.

`DisputeTest.OutlierDoesNotEndTheAgreementOfTwoReportsThatAreOverTwoPercentApart` and
`PriceRulesTest.BareMajorityMovesThePriceOnlyAsFarAsBothReportsSay` fail under version 3. The pairs are examined only when the newest
reports do not all agree with the median.
