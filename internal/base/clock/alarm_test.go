package clock

import (
	"testing"
	"time"
)

func TestAlarmNotifiesAtTheLatestDeadlineOnly(t *testing.T) {
	notifications := make(chan Instant, 10)
	alarm, err := NewAlarm(func() { notifications <- Now() })
	if err != nil {
		t.Fatal(err)
	}
	defer alarm.Close()
	now := Now()
	deadline := now.Add(50 * time.Millisecond)
	for _, replaced := range []Instant{Never, now.Add(time.Hour), deadline, deadline} {
		alarm.SetDeadline(now, replaced)
	}
	if actual := <-notifications; actual < deadline {
		t.Errorf("notified at %d, expected %d or later", actual, deadline)
	}
	for _, passed := range []Instant{deadline, 0} {
		alarm.SetDeadline(Now(), passed)
		<-notifications
	}
	if len(notifications) > 0 {
		t.Errorf("%d further notifications, expected none", len(notifications))
	}
}
