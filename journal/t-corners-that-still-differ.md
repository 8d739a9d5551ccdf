# T: Four corners that are still wrong (open)

**How they showed.** Testers of the core, of clients and of the fixes saw them in passing. `tools/reproducers/corners_still_differ.py` shows all four, and is expected to fail.

| Request | Here | It should be |
| --- | --- | --- |
| `exists` of an object inside a `flat_object` | It matches. | No hit, as in OpenSearch 3.9 |
| `copy_to` from outside a nested object into it | It is mapped. | A 400, likewise |
| Two removals of one alias with `must_exist`, in one request | 200 | A 404, likewise |
| `9007199254740993.5` for a `long`, in CSV | It is imported, and passes for a whole number. | A bad document |

**Why they are open.** They were confirmed only once the last checks had begun, so no fix was tried.
