# A dial to the wrong validator closed the link to it

Found by two tests of real processes, `false_addresses_halt_chain` and `reused_address_closes_honest_links`.

**Symptom.** Four of 13 operators set their addresses to that of an honest validator, and no order committed for up to 20 s. Two ordinary moves, in which one validator took
another's former address, got a quarter of the orders refused while the first was down.

**Cause.** TLS accepts every validator's key, and the dialer compared the key with the intended one only after the exchange of `Hello`. The listener had then paired the two lanes,
and closed its working link to that dialer.

**Fix.** `Handshake` knows the expected key, and ends the connection before it sends its `Hello`. The wire format is unchanged, so a dialer of 0.5.0 keeps the bug until it is upgraded.

**Test.** `LinkTest.ADialToTheWrongValidatorLeavesItsLinkOpen`.

**Cost.** None. Each wrong address still costs the listener two handshakes a second from each dialer, on the thread that serves no established link.
