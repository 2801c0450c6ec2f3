# P1150. A restart in place cut a streamed answer after 10 s

**State:** fixed

**Found by:** a separate test of the fix of P829.

**Reproduction:** promised/reload-cuts-a-streamed-answer-early

## How it showed

A chunked answer that had 13 s to go at SIGUSR2 was cut after 10 s. The guide gives it 15 s.

## Cause

Since the fix of P829, a host cuts its earlier connections when it closes its port. In a restart in place, that comes before the wait for the requests in each guest, which gave the 15 s.

## Fix

The host waits for those connections for up to 5 s more, with the port open.

## Test

`an_answer_of_no_stated_length_gets_its_15_s_before_a_restart_in_place`

## Cost

An endless answer or an attached command delays a restart in place by 15 s instead of 10 s. The host serves new clients meanwhile.
