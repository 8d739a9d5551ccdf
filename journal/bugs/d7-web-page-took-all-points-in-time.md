# D7: A web page could take all points in time

**How it showed.** A page that sent a visitor's browser to `/_search?scroll=24h` 300 times left no point in time for anybody, for a day:
`testing/reproducers/bad-input/web_page_takes_all_points_in_time.py`.

**The cause.** Another site could link to any path, since a `GET` had no effect when that was allowed. Scrolls came later.

**The fix.** Another site may link only to the console. A browser does not always say whose page asks: not for an image over plain HTTP, nor for a
prefetch. So a browser's `GET` with `scroll` is refused unless it shows that it came from the gateway's own origin. No real browser was tried, only its headers.

**The test.** `a_web_page_cannot_open_a_scroll`.

**What it cost.** Links from other sites to anything but the console get a 403, and so does a scroll that is typed into the address bar.

## Attacked

Six sets of a browser's headers were tried on twelve requests: `HEAD`, `scroll` escaped, in capitals, after `;` and in `source`, a path through the console, and `GET`s of `point_in_time`, `_msearch` and a backup. None opened a pin.
