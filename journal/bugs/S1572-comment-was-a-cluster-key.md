# S1572. A comment was taken for a cluster key

**State:** fixed

**Found by:** a separate test of the fix of S1441.

**Reproduction:** security/comment-is-a-cluster-key

## How it showed

With `ROOST_CLUSTER_KEY_ALSO= # set this only while the key is being rotated`, the data keys were also wrapped under that comment.
A copy of the bucket and the comment gave every encrypted value.

## Cause

The guard against comments left out both of the cluster key's variables.

## Fix

A key that begins with `#`, even after empty quotes, and has a space is refused. The rule is narrower than that for tokens, since stored values need their very key:
a generated key may begin with `#`, and a comment after a real key does not make that easy to guess.

## Test

`a_comment_is_not_taken_for_a_cluster_key`

## Cost

A fleet whose only key is a comment must rotate it before the upgrade, and make a new backup.
