package io.callswitch.testkit;

import com.google.protobuf.MessageLite;
import io.callswitch.runtime.Channel;

/** One message in transit. */
public record Envelope(String senderId, String receiverId, Channel.Id channelId, MessageLite message) {}
