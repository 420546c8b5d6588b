# An honest validator cast no vote for 30 s

Status: not reproduced.

An earlier run of simulator seed 6370 reported this, on a build that was not recorded. The seed passes on five commits from that time: the parent of 12369e5, 12369e5, 5cf1d1b, 23b67bf and dca00bb.
Every seed requires that each honest validator reports voting within 30 s of the last heal. None of over 20,000 further seeds failed that check. The cause is unknown, and nothing was changed for it.
