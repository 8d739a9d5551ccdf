# A `;` or a raw `>` in a URL, and `Accept` for `_cat`

An independent test of clients found three differences from OpenSearch. A `;` did not part parameters, `?q=price:>5` got an empty 400, and `Accept: application/json` gave a table as text.

## The cause

The parser of forms knows only `&`. hyper refuses `"`, `<`, `>` and a backtick in parts of a URL. Only `format` was looked at.

## The fix

One function splits a URL's parameters, also for the check of what a web page may send. The refused characters are escaped before hyper reads them. That must never touch a body, so it follows `Content-Length`, and leaves a connection alone after a chunked request. There, a raw `>` still gets a 400.

The tests are `a_url_may_have_raw_signs_and_semicolons` and `a_table_is_json_for_whoever_accepts_just_that`. Each request's head is scanned once more.
