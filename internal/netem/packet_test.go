package netem

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConditionsSelectThePacketsOfABurstThatArrive(t *testing.T) {
	const packetCount, packetBytes = 1000, 1500
	// The rates are so low that nothing drains during the burst.
	for name, test := range map[string]struct {
		conditions         Conditions
		udpCount, tcpCount int
	}{
		"perfect":       {Conditions{}, packetCount, packetCount},
		"small MTU":     {Conditions{MTU: packetBytes - 1}, 0, 0},
		"exact MTU":     {Conditions{MTU: packetBytes}, packetCount, packetCount},
		"UDP lost":      {Conditions{UDPLossRate: 1}, 0, packetCount},
		"UDP throttled": {Conditions{UDPPacketsPerSecond: 0.01, MaxQueueDelay: 450 * time.Second}, 5, packetCount},
		"policer":       {Conditions{BytesPerSecond: packetBytes / 100, IsPoliced: true, MaxQueueDelay: 950 * time.Second}, 10, 10},
	} {
		t.Run(name, func(t *testing.T) {
			for isUDP, expectedCount := range map[bool]int{true: test.udpCount, false: test.tcpCount} {
				link := Link{conditions: test.conditions}
				var arrivals sync.WaitGroup
				arrivals.Add(expectedCount)
				for range packetCount {
					link.SendPacket(packetBytes, isUDP, arrivals.Done)
				}
				require.EqualValues(t, expectedCount*packetBytes, link.GetSentBytes())
				arrivals.Wait()
			}
		})
	}
}

func TestRateAlternates(t *testing.T) {
	conditions := Conditions{BytesPerSecond: 1, AlternateBytesPerSecond: 2}
	for period, expected := range []int64{1, 2, 1} {
		require.Equal(t, expected, conditions.getRate(time.Unix(0, 0).Add(time.Duration(period)*AlternationPeriod)))
	}
}
