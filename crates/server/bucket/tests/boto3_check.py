"""boto3, with its default settings, against an empty bucket: boto3_check.py ENDPOINT"""

import base64
import hashlib
import io
import os
import sys
import urllib.error
import urllib.request
import zlib

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

ENDPOINT = sys.argv[1]
B = {"Bucket": "roost"}
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def client(**keys):
    config = Config(proxies={}, retries={"total_max_attempts": 1}, signature_version="s3v4")
    return boto3.client("s3", endpoint_url=ENDPOINT, region_name="us-east-1", config=config, **keys)


def fails(status, call, **arguments):
    try:
        call(**{**B, **arguments})
    except ClientError as error:
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] == status, error.response
    else:
        raise AssertionError(f"expected {status} from {arguments}")


def objects():
    key, body = "odd key/+%20&<é>", b"0123456789"
    put = s3.put_object(**B, Key=key, Body=body, ContentType="text/x", Metadata={"a": "b"})
    assert put["ETag"] == f'"{hashlib.md5(body).hexdigest()}"'
    head = s3.head_object(**B, Key=key)
    assert (head["ContentLength"], head["ETag"]) == (10, put["ETag"])
    assert (head["ContentType"], head["Metadata"]) == ("text/x", {"a": "b"})
    for asked, expected in [("2-4", b"234"), ("7-", b"789"), ("-2", b"89"), ("8-99", b"89")]:
        got = s3.get_object(**B, Key=key, Range=f"bytes={asked}")
        assert (got["ResponseMetadata"]["HTTPStatusCode"], got["Body"].read()) == (206, expected)
    fails(416, s3.get_object, Key=key, Range="bytes=10-")
    assert [each["Key"] for each in s3.list_objects_v2(**B)["Contents"]] == [key]
    s3.put_object(**B, Key=key, Body=b"")
    assert s3.get_object(**B, Key=key)["Body"].read() == b""
    s3.delete_object(**B, Key=key)
    s3.delete_object(**B, Key=key)
    fails(404, s3.get_object, Key=key)
    fails(404, s3.head_object, Key=key)
    fails(400, s3.put_object, Key=key, Body=body, ContentMD5=base64.b64encode(bytes(16)).decode())
    fails(400, s3.put_object, Key=key, Body=body, ChecksumCRC32="AAAAAA==")


def conditions():
    first = s3.put_object(**B, Key="c", Body=b"1", IfNoneMatch="*")["ETag"]
    fails(412, s3.put_object, Key="c", Body=b"2", IfNoneMatch="*")
    second = s3.put_object(**B, Key="c", Body=b"2", IfMatch=first)["ETag"]
    fails(412, s3.put_object, Key="c", Body=b"3", IfMatch=first)
    fails(404, s3.put_object, Key="none", Body=b"3", IfMatch=first)
    fails(412, s3.get_object, Key="c", IfMatch=first)
    fails(304, s3.get_object, Key="c", IfNoneMatch=second)
    s3.put_object(**B, Key="c", Body=b"3", IfMatch=second.strip('"'))


def listings():
    keys = ["l/a", "l/b/1", "l/b/2", "l/c", "l/d/1"]
    for key in keys:
        s3.put_object(**B, Key=key, Body=b"x")
    for call in ["list_objects", "list_objects_v2"]:
        for delimiter, expected in [("", keys), ("/", ["l/a", "l/b/", "l/c", "l/d/"])]:
            pages = s3.get_paginator(call).paginate(
                **B, Prefix="l/", Delimiter=delimiter, PaginationConfig={"PageSize": 1}
            )
            names = list(pages.search("[Contents[].Key, CommonPrefixes[].Prefix][]"))
            assert [name for name in names if name] == expected, (call, names)
    assert s3.list_objects_v2(**B, Prefix="l/", StartAfter="l/b/1")["KeyCount"] == 3
    answer = s3.delete_objects(**B, Delete={"Objects": [{"Key": key} for key in keys]})
    assert [each["Key"] for each in answer["Deleted"]] == keys
    assert s3.list_objects_v2(**B, Prefix="l/")["KeyCount"] == 0


def multipart():
    body, back = os.urandom(20 << 20), io.BytesIO()
    s3.upload_fileobj(io.BytesIO(body), "roost", "big")
    assert s3.head_object(**B, Key="big")["ETag"].endswith('-3"')
    s3.download_fileobj("roost", "big", back)
    assert back.getvalue() == body
    upload = s3.create_multipart_upload(**B, Key="left")["UploadId"]
    s3.abort_multipart_upload(**B, Key="left", UploadId=upload)
    fails(404, s3.upload_part, Key="left", UploadId=upload, PartNumber=1, Body=b"x")


def checksums():
    body = b"0123456789"
    sums = {
        "ChecksumCRC32": zlib.crc32(body).to_bytes(4, "big"),
        "ChecksumCRC32C": bytes.fromhex("280c069e"),
        "ChecksumCRC64NVME": bytes.fromhex("15f9b1ee4cfd9c1d"),
        "ChecksumSHA1": hashlib.sha1(body).digest(),
        "ChecksumSHA256": hashlib.sha256(body).digest(),
    }
    for name, digest in sums.items():
        key, right = {"Key": name}, {name: base64.b64encode(digest).decode()}
        wrong = {name: base64.b64encode(bytes(len(digest))).decode()}
        fails(400, s3.put_object, **key, Body=body, **wrong)
        upload = {**key, "UploadId": s3.create_multipart_upload(**B, **key)["UploadId"]}
        fails(400, s3.upload_part, **upload, PartNumber=1, Body=body, **wrong)
        sent = s3.upload_part(**B, **upload, PartNumber=1, Body=body, **right)
        assert sent[name] == right[name]

        def parts(listed):
            return {"Parts": [{"PartNumber": 1, "ETag": sent["ETag"], **listed}]}

        fails(400, s3.complete_multipart_upload, **upload, MultipartUpload=parts(wrong))
        fails(400, s3.complete_multipart_upload, **upload, MultipartUpload=parts(right), **wrong)
        fails(404, s3.get_object, **key)
        s3.complete_multipart_upload(**B, **upload, MultipartUpload=parts(right), **right)
        assert s3.put_object(**B, **key, Body=body, **right)[name] == right[name]


def access():
    s3.head_bucket(**B)
    assert [each["Name"] for each in s3.list_buckets()["Buckets"]] == ["roost"]
    fails(404, s3.head_bucket, Bucket="other")
    s3.put_object(**B, Key="secret", Body=b"s")
    for key_id in [os.environ["AWS_ACCESS_KEY_ID"], "stranger"]:
        forger = client(aws_access_key_id=key_id, aws_secret_access_key="wrong")
        fails(403, forger.get_object, Key="secret")
    url = s3.generate_presigned_url("get_object", {**B, "Key": "secret"})
    assert direct.open(url).read() == b"s"
    try:
        direct.open(f"{ENDPOINT}/roost/secret")
    except urllib.error.HTTPError as error:
        assert error.code == 403
    else:
        raise AssertionError("an unsigned read was served")


s3 = client()
for check in [objects, conditions, listings, multipart, checksums, access]:
    check()
    print("ok:", check.__name__)
