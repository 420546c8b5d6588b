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

## Details at release 0.5.0

### Validators that cannot see a step

A validator that starts after the step cannot see it, so those that ignore it report their time to all peers. With more than f
reports it ignores the step too, until the same deadline. A validator whose clock has prevented its votes for
most recent blocks reports `"voting": false`.

Steps can differ in size and start time. A validator that ignores no step answers reports with its own time, provided that a QC has confirmed its clock since it started.
More than f answers that agree with a step end its timeout.

Disconnected validators count among the f, so fewer messages suffice while the quorum needs one of their senders. Such answers end the timeout of a step that is no longer than that timeout.
A validator that has just started uses the time of such reports, for at most the timeout, but neither keeps nor repeats it.

A step below the [threshold](consensus-design.md#constants) is followed at once. If it is undone, block time is ahead for the length of the step, which is a [known issue](../README.md#known-issues).
