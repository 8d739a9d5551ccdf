# W4: A script was rehearsed without its document

An independent test of [the fix for M10](v8-m10-what-was-never-stored-chose-a-type.md) sent a script that may delete a document, and an upsert of it in the same bulk. With no rival, the upsert got a 429 or a 409. Or it was not used, and still chose a type.

## The cause

Sources were read only for writes that may bring a field by way of them. Other scripts were rehearsed on `{}`, and so foresaw the wrong version for the next write.

## The fix

Sources are also read for an update whose document is written again in its request.

The test is `an_upsert_behind_a_script_that_may_delete_its_document_is_mapped_just_if_it_does`. Only a request with an unmapped field reads more.
