# A forward step of the clocks

Status: current.

## Problem

A quorum's clocks were stepped forward by an hour for 11 s. The chain's time followed, and never goes back, so every later order expired
for about an hour.

## Options

| Option | Verdict |
|---|---|
| Let block time go back | Rejected. A request that was reported as expired could execute, and so could one whose id the replay filter has dropped. |
| Limit how far one block advances the time | Rejected. After a real outage the time must jump, and only a validator that kept running can tell the two apart. |
| Ignore a step that the monotonic clock does not show | Chosen |

A clock that was wrong from the start must be correctable, so only a reading that a QC has confirmed is defended, and only against a step
of over four times the permitted skew. One validator follows as soon as its peers certify a block. A wrong step that lasts longer than that still moves the chain.

## Suspensions

The first version counted on from `CLOCK_MONOTONIC`, which stops while the machine is suspended. A localnet on a laptop then saw a step of
all clocks, and executed no order for five minutes; the simulator reproduces it.

| Event | Now |
|---|---|
| Suspension to memory or disk | No step, because `CLOCK_BOOTTIME` counts it. |
| `SIGSTOP` or a frozen container | It never was one: all clocks keep running. |
| A hypervisor stops the guest's clocks, and a time daemon corrects the system clock later | The guest cannot tell this from a wrong step. It matters only if a quorum shares the machine, so a localnet waits 20 s instead of 300. |

Following the step once clients' requests agree with it was rejected: any client, or an oracle publisher on a validator's machine, would defeat the
protection.
