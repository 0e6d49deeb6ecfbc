"""AWS Signature Version 4. S3 libraries sign by this machine's clock, and read its environment."""

import hashlib
import hmac
import time
from collections.abc import Mapping

import yarl

from cotune.core.tickets import StoreAccess

_ALGORITHM = "AWS4-HMAC-SHA256"
_PAYLOAD = "UNSIGNED-PAYLOAD"


def signed_headers(
    access: StoreAccess, method: str, url: yarl.URL, given: Mapping[str, str], now: float
) -> dict[str, str]:
    """`given`, and the signature of them all. `url` must be fully quoted, with its query sorted."""
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(now))
    host = url.host_port_subcomponent or ""
    own = {"host": host, "x-amz-content-sha256": _PAYLOAD, "x-amz-date": stamp}
    headers = dict(sorted((name.lower(), value) for name, value in {**given, **own}.items()))
    names, lines = ";".join(headers), "".join(f"{k}:{v}\n" for k, v in headers.items())
    request = "\n".join([method, url.raw_path, url.raw_query_string, lines, names, _PAYLOAD])
    scope = [stamp[:8], access.region, "s3", "aws4_request"]
    digest = hashlib.sha256(request.encode()).hexdigest()
    signature = f"AWS4{access.secret}".encode()
    for part in (*scope, "\n".join([_ALGORITHM, stamp, "/".join(scope), digest])):
        signature = hmac.digest(signature, part.encode(), "sha256")
    credential = "/".join([access.key_id, *scope])
    proof = f"Credential={credential}, SignedHeaders={names}, Signature={signature.hex()}"
    return headers | {"authorization": f"{_ALGORITHM} {proof}"}
