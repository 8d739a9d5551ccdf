# A scroll whose first page was refused stayed open

An independent test of the limit on unread answers found this. While one client left large answers unread, another's scrolls got a 429, and each kept its point in time. Retries used up all 300.

## The cause

The server replaced a finished answer by the refusal. By then the scroll had passed the place where a failed opening closes its pin.

## The fix

The opening of a scroll makes that check itself, before that place. An answer that has passed it once is not checked again.

`refused_first_page_keeps_its_scroll.py` shows it. The fix costs a flag in each reply.
