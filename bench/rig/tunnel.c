// One machine's link to the others, which delays each packet. Like the tunnels of real clouds, it takes the machine's own CPU.
//
//     unshare -n tunnel FOLDER NUMBER MICROSECONDS
//
// The machine is 10.9.0.NUMBER, and the tunnels meet at their sockets in FOLDER.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000L

// What one tunnel sends to another.
static struct {
    long due;
    unsigned char packet[65536];
} message;

// A packet that has arrived early.
struct Held {
    struct Held *next;
    long due, length;
    unsigned char packet[];
};

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static struct sockaddr_un address_of(const char *folder, int number) {
    struct sockaddr_un address = {AF_UNIX};
    snprintf(address.sun_path, sizeof address.sun_path, "%s/%d.sock", folder, number);
    return address;
}

int main(int count, char **arguments) {
    if (count != 4) return fputs("usage: unshare -n tunnel FOLDER NUMBER MICROSECONDS\n", stderr), 2;
    const char *folder = arguments[1];
    int number = atoi(arguments[2]), buffer_bytes = 64 << 20;
    long delay = atol(arguments[3]) * 1000;

    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    struct ifreq request = {.ifr_name = "tun0", .ifr_flags = IFF_TUN | IFF_NO_PI};
    if (ioctl(device, TUNSETIFF, &request)) return perror("/dev/net/tun"), 1;
    // The length of the queue is this namespace's own. At its default of 10, bursts are lost.
    char commands[400];
    snprintf(commands, sizeof commands,
             "echo 10000 > /proc/sys/net/unix/max_dgram_qlen && ip link set lo up && ip addr add 10.9.0.%d/24 dev tun0 && "
             "ip link set tun0 mtu 60000 txqueuelen 10000 up", number);
    if (system(commands)) return 1;
    int peers = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    struct sockaddr_un own = address_of(folder, number);
    if (bind(peers, (void *)&own, sizeof own)) return perror(own.sun_path), 1;
    setsockopt(peers, SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
    prctl(PR_SET_TIMERSLACK, 20000);

    for (struct Held *first = NULL, *last = NULL;;) {
        long left = first ? first->due - now() : SECOND, length;
        struct timespec timeout = {0, left < 0 ? 0 : left < SECOND ? left : SECOND - 1};
        struct pollfd ready[] = {{device, POLLIN}, {peers, POLLIN}};
        // Whatever arrives while a packet is held is due later than that one.
        ppoll(ready, first ? 1 : 2, &timeout, NULL);

        while (ready[0].revents && (length = read(device, message.packet, sizeof message.packet)) > 0) {
            if (message.packet[0] >> 4 != 4) continue;
            struct sockaddr_un to = address_of(folder, message.packet[19]); // The last byte of the IPv4 destination.
            message.due = now() + delay;
            sendto(peers, &message, sizeof message.due + length, 0, (void *)&to, sizeof to);
        }
        while ((first || ready[1].revents) && (length = recv(peers, &message, sizeof message, 0)) > 0) {
            struct Held *held = malloc(sizeof *held + length);
            *held = (struct Held){NULL, message.due, length - sizeof message.due};
            memcpy(held->packet, message.packet, held->length);
            last = *(first ? &last->next : &first) = held;
        }
        while (first && first->due <= now()) {
            struct Held *held = first;
            if (write(device, held->packet, held->length) < 0) perror("a packet is lost");
            first = held->next;
            free(held);
        }
    }
}
