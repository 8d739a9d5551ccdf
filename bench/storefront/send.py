#!/usr/bin/env python3
"""Loads a catalogue into Epochal, and sends it every kind of request for a while. Nothing is timed or compared.

    send.py URL PRODUCTS SECONDS_FOR_EACH_KIND SEED
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from storefront import OTHER_READS, SEARCHES, WRITES, Catalogue, Server, fill, requests_of


def main(url, products, seconds, seed):
    catalogue = Catalogue(int(products), int(seed))
    fill(Server(url), catalogue, {})

    def send_kind(name):
        server, end = Server(url), time.monotonic() + float(seconds)
        for _, send in requests_of(name, catalogue, seed):
            send(server)
            if time.monotonic() > end:
                return

    with ThreadPoolExecutor(3) as senders:
        list(senders.map(send_kind, SEARCHES | OTHER_READS))
    for name in WRITES:
        send_kind(name)


if __name__ == "__main__":
    main(*sys.argv[1:])
