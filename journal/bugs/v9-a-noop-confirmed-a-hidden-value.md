# A `noop` confirmed a limited key's guess of a hidden value

[The fix for scripts](v8-k31-scripts-showed-what-the-source-leaves-out.md) left this, and a review listed it. A limited key patched a field that is left out of `_source`, and got `noop` just if it had guessed the value: `limited_key_confirms_a_hidden_value.py`.
A search for the same mistake found a second leak. If a hidden value did not fit a field that was mapped later, any update got a 400 that quoted it.

## The cause

A partition knows no keys. It compares a patch with the whole document, and reads all of that again.

## The fix

The gateway turns `detect_noop` off for a limited key's patch, unless the key is shown all that the patch is compared with (`gateway/write/sight.rs`). In an index with such a filter, it also takes values and unmapped keys out of the errors of that key's updates.

To change only the answer would have left the `_version` to tell. A 403 would have stopped a feed that writes a field which it may not read. To turn `detect_noop` off for every patch would have made needless versions.

The test is `a_limited_keys_update_neither_confirms_nor_quotes_a_hidden_value`.

## What it cost

Such a patch always makes a version. The key is told which field has refused a value, but not why, even if the value was its own.

## Attacked

An independent test still learnt the unmapped keys of a hidden object: `limited_key_learns_hidden_keys.py`. A patch of an empty object was a `noop` just if that existed, and only two kinds of error were cut short.
An empty object now counts as a scalar does. Any error of the document that quotes something is replaced, and names only a field that is in the mapping. The test is `a_limited_keys_update_tells_of_no_hidden_key`.
