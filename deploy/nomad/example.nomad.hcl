# A task of the gated service "web". The main task is wrapped, because a prestart task does not run again after a reboot.
job "web" {
  group "web" {
    network {
      port "http" {}
    }

    # A machine that boots late keeps its allocation, instead of losing it to a machine that is already busy.
    disconnect {
      lost_after = "2h"
      replace    = false
    }

    task "web" {
      # The process must be in the agent's PID namespace to be tracked, and its user must be able to use /run/lumen/wait.sock.
      driver = "raw_exec"
      config {
        command = "/usr/bin/lumend"
        args = [
          "wait", "web", "--id", "${NOMAD_ALLOC_NAME}", "--address", "${NOMAD_IP_http}", "--port", "${NOMAD_PORT_http}",
          "--", "/usr/local/bin/web", "--listen", "${NOMAD_ADDR_http}",
        ]
      }
    }
  }
}
