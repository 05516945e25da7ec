//! The model of a block device: one FIFO queue and a volatile write cache, over a sparse image.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use rustix::fs::FallocateFlags;

/// A request's service may start this long before it arrives. Otherwise the time that requests
/// spend in the loop driver and in FUSE would keep a saturated device below its bandwidth.
const MAX_IDLE_CREDIT: Duration = Duration::from_micros(500);

/// A request occupies the device for the longer of `length / bytes_per_second` and
/// `1 / operations_per_second`. Reads and writes share both limits.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpeed {
    pub bytes_per_second: u64,
    pub operations_per_second: u32,
}

impl DiskSpeed {
    fn compute_service_time(self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64)
            .max(Duration::from_secs(1) / self.operations_per_second)
    }
}

/// Bytes that have reached a device since its creation, including file system metadata.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskTraffic {
    pub read_bytes: u64,
    pub written_bytes: u64,
}

pub(super) struct Device {
    pub speed: Option<DiskSpeed>,
    pub traffic: DiskTraffic,
    is_powered: bool,
    pub power_cycle_count: u64,
    image: File,
    busy_until: Instant,
    write_cache_bytes: usize,
    /// The offset and previous contents of each write that is not durable yet, oldest first.
    undo_log: VecDeque<(u64, Vec<u8>)>,
    undo_log_bytes: usize,
}

impl Device {
    pub fn new(image: File, write_cache_bytes: usize) -> Self {
        Self {
            speed: None,
            traffic: DiskTraffic::default(),
            is_powered: true,
            power_cycle_count: 0,
            image,
            busy_until: Instant::now(),
            write_cache_bytes,
            undo_log: VecDeque::new(),
            undo_log_bytes: 0,
        }
    }

    pub fn read_range(&mut self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        self.wait_for_service(byte_count)?;
        self.traffic.read_bytes += byte_count as u64;
        self.read_image(offset, byte_count)
    }

    pub fn write_range(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.wait_for_service(data.len())?;
        self.traffic.written_bytes += data.len() as u64;
        if self.write_cache_bytes > 0 {
            self.undo_log
                .push_back((offset, self.read_image(offset, data.len())?));
            self.undo_log_bytes += data.len();
            while self.undo_log_bytes > self.write_cache_bytes
                && let Some((_, evicted)) = self.undo_log.pop_front()
            {
                self.undo_log_bytes -= evicted.len();
            }
        }
        self.image.write_all_at(data, offset)
    }

    /// Zeroes a range and returns its space to the host's file system.
    pub fn discard_range(&mut self, offset: u64, byte_count: u64) -> io::Result<()> {
        self.wait_for_service(0)?;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(
            &self.image,
            flags,
            offset,
            byte_count,
        )?)
    }

    pub fn flush_cache(&mut self) -> io::Result<()> {
        self.wait_for_service(0)?;
        self.undo_log.clear();
        self.undo_log_bytes = 0;
        Ok(())
    }

    /// Reverts the cached writes. Requests fail until `restore_power`.
    pub fn cut_power(&mut self) -> io::Result<()> {
        self.is_powered = false;
        self.undo_log_bytes = 0;
        self.undo_log
            .drain(..)
            .rev()
            .try_for_each(|(offset, previous)| self.image.write_all_at(&previous, offset))
    }

    pub fn restore_power(&mut self) {
        self.is_powered = true;
        self.power_cycle_count += 1;
    }

    fn read_image(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        let mut data = vec![0; byte_count];
        self.image.read_exact_at(&mut data, offset)?;
        Ok(data)
    }

    fn wait_for_service(&mut self, byte_count: usize) -> io::Result<()> {
        if !self.is_powered {
            return Err(rustix::io::Errno::IO.into());
        }
        if let Some(speed) = self.speed {
            let now = Instant::now();
            self.busy_until =
                self.busy_until.max(now - MAX_IDLE_CREDIT) + speed.compute_service_time(byte_count);
            std::thread::sleep(self.busy_until.saturating_duration_since(now));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_device(write_cache_bytes: usize) -> Device {
        let image = tempfile::tempfile().unwrap();
        image.set_len(1 << 20).unwrap();
        Device::new(image, write_cache_bytes)
    }

    fn read_after_power_loss(mut device: Device) -> Vec<u8> {
        device.cut_power().unwrap();
        assert!(device.flush_cache().is_err());
        device.is_powered = true;
        device.read_range(0, 4).unwrap()
    }

    #[test]
    fn power_loss_reverts_overlapping_writes_after_the_last_flush() {
        let mut device = create_device(1024);
        device.write_range(0, b"aaaa").unwrap();
        device.flush_cache().unwrap();
        device.write_range(0, b"bbb").unwrap();
        device.write_range(1, b"ccc").unwrap();
        assert_eq!(device.read_range(0, 4).unwrap(), b"bccc");
        assert_eq!(read_after_power_loss(device), b"aaaa");
    }

    #[test]
    fn writes_evicted_from_the_cache_are_durable() {
        let mut device = create_device(2);
        device.write_range(0, b"aa").unwrap();
        device.write_range(2, b"bb").unwrap();
        assert_eq!(read_after_power_loss(device), b"aa\0\0");
    }

    #[test]
    fn service_time_follows_the_stricter_limit() {
        let speed = DiskSpeed {
            bytes_per_second: 1 << 20,
            operations_per_second: 100,
        };
        assert_eq!(speed.compute_service_time(512), Duration::from_millis(10));
        assert_eq!(
            speed.compute_service_time(1 << 19),
            Duration::from_millis(500)
        );
    }
}
