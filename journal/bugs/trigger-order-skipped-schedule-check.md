# A trigger order outlived the dead man's switch

Status: current.

## Problem

In the independent, model-run money test, a request executed after the deadline of its own `schedule_cancel_all`. The schedule and the limit order were rejected, but the trigger order
was placed, and later bought $25,500.

## Cause

Only orders and replaces read the rejection of the schedule.

## Fix

In rules version 6, a trigger order that is not reduce-only gets the schedule check. A due schedule removes exactly those.

## Tests and cost

`TriggerOrderTest.RejectedScheduleRejectsOnlyATriggerOrderThatCanOpenAPosition`.

It costs nothing.
