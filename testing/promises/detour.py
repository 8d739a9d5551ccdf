"""A slow way between the nodes. A packet that a node routes to the bridge's own address goes through a process that holds it back."""
import collections, fcntl, multiprocessing, os, random, select, socket, struct, time
from cluster import NET, shell

DELAY = 0.0005, 0.001   # Seconds, each way.
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


class Detour:
    """Make it before the first node or thread."""

    def __init__(self):
        self.slow_ip, self.slow_by = multiprocessing.RawArray("B", 4), multiprocessing.RawValue("d")
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"slow", IFF_TUN_WITHOUT_HEADER))
        shell("cd /proc/sys/net/ipv4 && echo 1 > ip_forward && for each in conf/*/rp_filter; do echo 0 > $each; done && "   # Of this namespace alone.
              "ip link set slow up txqueuelen 20000 && ip route add default dev slow table 7 && ip rule add iif hub table 7")
        multiprocessing.get_context("fork").Process(target=self.delay_packets, args=(device,), daemon=True).start()

    def delay_packets(self, device):
        usual, slow, parent = collections.deque(), collections.deque(), os.getppid()
        while os.getppid() == parent:
            due = min((held[0][0] for held in (usual, slow) if held), default=time.monotonic() + 1)
            if select.select([device], [], [], max(0, due - time.monotonic()))[0]:
                packet = os.read(device, 2048)
                if self.slow_by.value and bytes(self.slow_ip) in (packet[12:16], packet[16:20]):
                    slow.append((time.monotonic() + self.slow_by.value, packet))
                else:
                    usual.append((time.monotonic() + random.uniform(*DELAY), packet))
            for held in (usual, slow):
                while held and (held[0][0] <= time.monotonic() or held is slow and not self.slow_by.value):
                    os.write(device, held.popleft()[1])

    def slow_down(self, node, others, seconds, meanwhile):
        """The delay grows as it does behind a queue that fills, so that no connection times out."""
        def route(verb):
            for other in others:
                shell(f"{node.inside} ip route {verb} {other.ip}/32 via {NET}.0.1 && {other.inside} ip route {verb} {node.ip}/32 via {NET}.0.1")

        self.slow_ip[:] = socket.inet_aton(node.ip)
        route("add")
        while self.slow_by.value < seconds:
            self.slow_by.value += 0.025
            time.sleep(0.1)
        meanwhile()
        self.slow_by.value = 0
        route("delete")
