# A flood got a node's other clients refused

Status: current.

**Found by** the independent, model-run gateway test on 0.3.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside a flood of valid orders, a third to two thirds of another address's orders were refused. | The admission window refused in order of arrival. | The gateway marks clients with few undecided requests, which get a margin of the window and a reserve. 100 of 100 orders commit. | `AdmissionWindowTest.FloodThatFillsItGetsNoOrderOfASmallClientRefused`, `AdmissionPolicyTest.OnlyAClientWithFewUndecidedRequestsIsSmall` |
| A lagging node refused everyone as `syncing` after one client's burst. | The optimistic budget shrank with the traffic, below what that client held. | A reservation is a share of the budget at its admission. | `AdmissionPolicyTest.OptimisticBudgetThatShrinksStillLeavesOtherClientsTheirShare` |

A fair queue in front of the window would also divide it among large clients, but would delay requests that are now refused at once. Clients that are not small still share refusals in proportion to what they offer.

**Cost.** One more walk up the tree of shares for each request.
