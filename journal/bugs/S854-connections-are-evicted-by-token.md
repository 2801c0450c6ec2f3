# S854. A project with very many tokens could have the operator's connections closed

**State:** fixed

**Found by:** reading the code.

## How it showed

A project that had a token for each of its connections took a host to its limit, and the operator's older WebSocket was closed.

## Cause

The limits on connections and on their memory ranked holders by token, and a project may make 10,000.

## Fix

Both now pick the project that holds the most, and then the token that holds the most within it. Without the second step, one sandbox's
token could have its project's other connections closed.

## Test

`a_project_with_a_token_for_each_connection_cannot_have_the_operators_closed`, `the_largest_project_loses_first_and_within_it_the_largest_token`

## Cost

A ranking sorts twice.
