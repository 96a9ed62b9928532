package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/report"
)

// addProfiling makes workload write a CPU profile of each replica and of the driver to Options.ProfileDirectory,
// followed by each one's allocations since its start. A replica that is killed gives none.
// It fills timelines, which has an element for each office.
func (s *session) addProfiling(workload load.Workload, timelines []report.Timeline) load.Workload {
	during := workload.During
	workload.During = func(ctx context.Context) error {
		var profiles sync.WaitGroup
		defer profiles.Wait()
		startProfile := func(name string, write func(io.Writer) error) {
			profiles.Go(func() {
				if err := s.writeProfile(name, write); err != nil {
					slog.Warn("a profile is missing", "name", name, "error", err)
				}
			})
		}
		startProfile("driver.cpu", func(output io.Writer) error {
			writeAllocations := func(output io.Writer) error { return pprof.Lookup("allocs").WriteTo(output, 0) }
			return errors.Join(profileDriver(ctx, output, workload.Duration), s.writeProfile("driver.allocs", writeAllocations))
		})
		for index, office := range s.Offices {
			profiles.Go(func() { timelines[index] = s.recordTimeline(ctx, index, workload.Duration) })
			if s.options.TraceDuration > 0 {
				startProfile(office.Name+".trace", func(output io.Writer) error {
					if err := load.Sleep(ctx, workload.GetFirstBurstPeak()-s.options.TraceDuration/2); err != nil {
						return err
					}
					route := fmt.Sprintf("trace?seconds=%f", s.options.TraceDuration.Seconds())
					return s.downloadProfile(ctx, office, route, output)
				})
			}
			startProfile(office.Name+".cpu", func(output io.Writer) error {
				route := fmt.Sprintf("profile?seconds=%.0f", math.Ceil(workload.Duration.Seconds()))
				return errors.Join(s.downloadProfile(ctx, office, route, output),
					s.writeProfile(office.Name+".allocs", func(output io.Writer) error {
						return s.downloadProfile(ctx, office, "allocs", output)
					}))
			})
		}
		if during == nil {
			return nil
		}
		return during(ctx)
	}
	return workload
}

func (s *session) writeProfile(name string, write func(io.Writer) error) error {
	if err := os.MkdirAll(s.options.ProfileDirectory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(s.options.ProfileDirectory, name))
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func profileDriver(ctx context.Context, output io.Writer, duration time.Duration) error {
	if err := pprof.StartCPUProfile(output); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	return load.Sleep(ctx, duration)
}

func (s *session) downloadProfile(ctx context.Context, office load.Office, route string, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, office.URL+"/debug/pprof/"+route, nil)
	if err != nil {
		return err
	}
	request.Close = true
	request.SetBasicAuth(s.Admin.Name, s.Admin.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
