"""S3 refuses a request that was signed over 15 minutes ago."""

import marks
from lab import check
from support.signed_bucket import back_up


@check
@marks.slow
@marks.open_bug("field-4")
def s3_retry_has_an_expired_signature(control):
    """A request to S3 that gets no answer is to be tried again. A backup of about 90 MiB goes to a bucket, and the
    first try of one part gets no answer. The backup must succeed. In the control no part hangs."""
    return back_up(70, 0 if control else 1)
