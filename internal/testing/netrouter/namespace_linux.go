package netrouter

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"causal.example/causal/internal/netem"
)

const (
	// namespaceVariable is set in the environment of a process that RunInNamespace started.
	namespaceVariable = "CAUSAL_NETEM_NAMESPACE"
	deviceName        = "links"
	// deviceQueueLength holds the packets of a stall of the router, so that only Links lose any.
	deviceQueueLength = 30_000
)

// RunInNamespace replaces this process with the same command line in a private network namespace, whose TCP
// uses congestionControl, or the system's default if that is empty. It returns nil in the new process.
// It needs the programs unshare and ip, and no privileges where user namespaces are enabled.
func RunInNamespace(congestionControl string) error {
	if os.Getenv(namespaceVariable) != "" {
		return configureNamespace(congestionControl)
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return fmt.Errorf("%w; install it with: apt-get install util-linux", err)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	arguments := append([]string{unshare, "--map-root-user", "--net", "--", self}, os.Args[1:]...)
	return syscall.Exec(unshare, arguments, append(os.Environ(), namespaceVariable+"=1"))
}

func configureNamespace(congestionControl string) error {
	if congestionControl != "" {
		if err := writeSysctl("tcp_congestion_control", congestionControl); err != nil {
			return fmt.Errorf("select the congestion control %q, which net.ipv4.tcp_allowed_congestion_control must list: %w",
				congestionControl, err)
		}
	}
	return runIP("link", "set", "lo", "up")
}

// openDevice creates the TUN device that receives the packets for routedPrefix.
func openDevice() (*os.File, error) {
	if os.Getenv(namespaceVariable) == "" {
		return nil, errors.New("the process is not in a namespace of RunInNamespace")
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	err = errors.Join(
		unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request),
		writeSysctl("conf/"+deviceName+"/route_localnet", "1"),
		runIP("link", "set", deviceName, "up", "mtu", strconv.Itoa(netem.MaxPacketBytes), "txqueuelen", strconv.Itoa(deviceQueueLength)),
		runIP("route", "add", routedPrefix.String(), "dev", deviceName, "src", "127.0.0.1"))
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	// Before Linux 6.2 this fails, and the kernel passes each datagram by itself. Lateness shows whether the router keeps up.
	_ = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_USO4|unix.TUN_F_USO6)
	return os.NewFile(uintptr(descriptor), deviceName), nil
}

func writeSysctl(name, value string) error {
	return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0)
}

func runIP(arguments ...string) error {
	if _, err := exec.LookPath("ip"); err != nil {
		return fmt.Errorf("%w; install it with: apt-get install iproute2", err)
	}
	if output, err := exec.Command("ip", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("ip %v: %w: %s", arguments, err, output)
	}
	return nil
}
