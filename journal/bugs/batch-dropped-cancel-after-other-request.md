# A failed batch request lost its cancels after a request outside the batch

In an independent, model-run test, a batch's first request executed, and then an ordinary order. The batch's second request, a requote, expired, and its cancel was never sent.
The ordinary order had ended the `BatchSession`. Its successor knew of no executed number, and took the predecessor for failed.

The account's queue now keeps each batch's latest `BatchSession` for twice the maximum request lifetime, and the next one continues from its executed number. That costs one dictionary entry for each recent batch.
A client still does not know of a predecessor that only another client submitted.

`test_failed_batch_request_keeps_its_cancel_after_a_request_outside_the_batch` fails without the fix.
