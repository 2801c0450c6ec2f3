# S702. A guest reached the bucket's endpoint if that had `{bucket}` in it

**State:** fixed

**Found by:** a separate test of outside specifications

**Reproduction:** security/guest-reaches-a-virtual-hosted-bucket

## How it showed

With `--bucket-endpoint http://{bucket}.s3.test`, a guest connected to the store and got its answer.

## Cause

The policy parsed the flag by itself, and dropped what it could not parse. It knew nothing of `AWS_ENDPOINT_URL` either.

## Fix

The store's client says which servers it uses, from the flag or the environment. An endpoint that cannot be parsed stops the host's start.

## Tests

`the_server_is_known_however_its_endpoint_is_given`.

## Cost

None.
